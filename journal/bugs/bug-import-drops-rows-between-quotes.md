# An import dropped the rows between two stray quotes

**Found by** a model-made tester, on real processes.

**Symptom.** A file edited as text had ditto marks (`"`) in a column of notes. `flow import` stored 5 of 9 rows, printed "0 invalid", and exited with 0.

**Cause.** Two stray quotes in different rows are valid CSV: one cell with line breaks. If the notes are not the last column, the remaining row also combines cells of two flows.
A stray quote in the header hides rows in the same way.

**Fix.** `FlowCsv` splits a cell that has line breaks as if it had no quotes: its first line continues the row, and each other line starts one.
If that gives valid values in two of the columns for protocol, port, bandwidth and latency, and the lines have the form of rows, the file is rejected, also with `--skip-invalid`. The message names the line and the column.
They have that form if they are exactly as wide as rows, or if they reach every mandatory column and have a letter under source, destination or protocol.

**Rejected.** Testing each line as a whole row misses notes in the first column, where the hidden flow is the cell's first line.
Testing the file's physical lines rejects a wrapped note that is followed by numeric columns.
The first fix did not check the form of the lines. A second model-made tester showed that it rejected wrapped notes that list numbers, such as `1, 2, 3, 4, 5, 6`.

**Cost.** A note of several lines that cites a flow's row, in the sheet's own columns and delimiter, is rejected, as is a list of numbers that is exactly as wide as a row. An export has no such cell, since a stored description has one line.

**Tests.** `FlowFilesTest.rejectsCellThatContainsFlow`, `acceptsQuotedCellWithLineBreaksOrDelimiters` and `acceptsNoteOfSeveralLinesThatListsNumbers`.

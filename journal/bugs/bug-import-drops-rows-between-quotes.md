# An import dropped the rows between two stray quotes

**Found by** a model-made tester, on real processes.

**Symptom.** A file edited as text had ditto marks (`"`) in a column of notes. `flow import` stored 5 of 9 rows, printed "0 invalid", and exited with 0.

**Cause.** Two stray quotes in different rows are valid CSV: one cell with line breaks. If the notes are not the last column, the remaining row also combines cells of two flows.
A stray quote in the header hides rows in the same way.

**Fix.** `FlowCsv` splits a cell that has line breaks as if it had no quotes: its first line continues the row, and each other line starts one.
If that gives valid values in two of the columns for protocol, port, bandwidth and latency, the file is rejected, also with `--skip-invalid`. The message names the line and the column.

**Rejected.** Testing each line as a whole row misses notes in the first column, where the hidden flow is the cell's first line.
Testing the file's physical lines rejects a wrapped note that is followed by numeric columns.

**Cost.** A note of several lines that cites a flow's row, in the sheet's own columns and delimiter, is rejected. An export has no such cell, since a stored description has one line.

**Tests.** `FlowFilesTest.rejectsCellThatContainsFlow`, whose nine files were all misread before, and `acceptsQuotedCellWithLineBreaksOrDelimiters`.

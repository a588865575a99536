# A double click on Previous hid the console's first page

**Found by** a model-made tester, in a browser.

**Symptom.** After two clicks on Previous within one round trip, and one on Next, page 2 had Previous disabled.

**Cause.** Previous stayed enabled until the response, so the second click removed the first page's cursor.

**Fix.** The click that reaches the first page disables it. It has no cost.

**Test.** `ConsoleIT.returnsToFirstPageAfterDoubleClickOnPrevious`.

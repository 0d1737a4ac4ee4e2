# A view was bound again from a print that meant something else

This is the same bug as [access-01](bug-access-01-view-text.md), which has its cause, fix, test and cost.

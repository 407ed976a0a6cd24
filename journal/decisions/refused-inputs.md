# Inputs that `import` refuses

An independent tester (a model) saw each of these refusals once. All three were reproduced. None stores a wrong point, and accepting them would be new features.

| Input | The error says |
| --- | --- |
| The second file of a rotated capture | It has no CFG-2 or CFG-3 frame. Each file is decoded alone. |
| Dates such as `20240131T120000Z` | No column has dates, and which forms are read. |
| PhasorDB's JSON export | `import` does not read JSON. |

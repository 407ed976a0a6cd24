# Parameters in the wrong part of a request were ignored

- **Found by** an independent tester (a model).
- **Symptom.** A query with `{"start": ...}` as a JSON body returned all points. `POST /v1/write?time_unit=ms` stored its times as nanoseconds. Undos and deletions ignored such a body too, and so affected more than it selected.
- **Cause.** Go parses only the form of a `POST`, and ignores any other body. A write never read its URL.
- **Fix.** These requests refuse what they do not read. An empty JSON object is still accepted.
- **Test.** `TestAPI/MisplacedParametersAreRefused`.

# `import` merged the fields of an InfluxDB export

- **Found by** an independent tester (a model).
- **Symptom.** Two values of `_field` whose times did not overlap became one stream, with exit code 0.
- **Cause.** Only repeated times made that column a key.
- **Fix.** If it is no key, a change of it ends the import with a message that names `--key-column`. Making it a key always would rename the streams of files with one field.
- **Test.** `TestInfluxFieldsWithDistinctTimesAreNotMerged`.

# Times under the name of a city of several words were read as UTC

- **Found by** an independent tester (a model), on real processes, who also fixed it.
- **Symptom.** `import` stored the times under `New York Date,New York Time` or `Pago Pago Time` as UTC. It refused `New York Time`.
- **Cause.** `mentionsLocation` joined the names of the two columns, and removed adjacent equal words.
- **Fix.** It checks each name separately.
- **Test.** `TestLocationInTheNameOfTheTimesIsRefused`.

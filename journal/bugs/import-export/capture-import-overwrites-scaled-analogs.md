# An imported capture overwrote scaled analog values with counts

- **Found by** an independent tester (a model).
- **Symptom.** A collector with `config_frame = 3` stored 100. The import of the same bytes, in which CFG-2 came first, replaced all 90 points with 800, without a warning.
- **Cause.** CFG-3 scales an integer analog and CFG-2 does not, but both gave the same stream, and no compared tag differed.
- **Fix.** The tag `integer` records the difference and is a part of the channel's definition, so the counts get separate streams, with a warning. So do those
  of an earlier release's stream whose tags leave its type open. Preferring CFG-3 was rejected, because a collector's default is CFG-2.
- **Test.** `TestImportWithTheOtherConfigurationTypeKeepsIntegerAnalogs`.
- **Cost.** Such an import does not fill the gap of that channel.

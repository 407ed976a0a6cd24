# During damage to metadata, the collector mixed a changed channel into its first streams

- **Found by** an independent tester (a model).
- **Symptom.** After a restart while a metadata object was missing, values in kV entered a stream in V, also after the repair.
- **Cause.** The lookups of channels and stations took `data_loss` for "no stream exists", and saved that guess.
- **Fix.** The collector saves the result of each device's last lookups, and uses it during damage if the configuration has the same stations and channels. Other frames wait.
- **Test.** `TestDamagedMetadataMixesNoDefinitions`.
- **Cost.** A new or changed device, or a new spool directory, spools until the repair. The import of a capture fails meanwhile.

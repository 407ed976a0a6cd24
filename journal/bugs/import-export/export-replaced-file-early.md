# A failed export destroyed the previous file

**Found by** an independent tester (a model).

**How it showed.** An interrupted `export -o LINK` left a partial file in place of the link's target. A COMTRADE export whose `.cfg` could not be written left a new `.dat`.

**Cause.** A link was written directly, so that `/dev/stdout` works. The `.dat` file was renamed while the `.cfg` was still in a buffer.

**Fix.** The export follows links, and replaces a regular target atomically, with its permissions. Only devices, pipes and open descriptors are written directly. The `.cfg` is written before either rename.

**Tests.** `TestExportReplacesTheTargetOfALinkOnlyWhenComplete`, `TestExportKeepsTheDataFileIfTheConfigurationFails`.

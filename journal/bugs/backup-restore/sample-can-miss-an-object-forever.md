# The sample of a backup could miss a damaged object for any time

- **Found by:** a model, from reading the code.
- **Symptom:** each backup read a random part of the earlier objects. After reads of as many bytes as the backup has, 37% of them had still not been read.
- **Fix:** backups read the objects in the order of their names, and store their position, from format version 6.
- **Test:** `TestSuccessiveBackupsReadEachEarlierObjectInTurn`.
- **Cost:** one small read and upload for each backup, and a second listing when the position wraps around.
- **What remains:** a changed byte is unknown until its turn. Only a read shows it, and a read of all objects would make each backup cost the whole history.

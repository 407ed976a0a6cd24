# The advice for lost disks left the takeover blocked

- **Found by** an independent tester (a model).
- **Symptom.** Two of three replicas started before their volumes were mounted. The operator returned the original directories as `status` said, and no range got an owner.
- **Cause.** A returned disk is a new member, which abstains until the journal's writer connects, and that writer was dead. The advice lacked the step that ends the abstention.
- **Fix.** The action and the runbook continue with `phasordb attest`. The disks cannot vote by themselves: an original directory has the same files as an older copy of it,
  and only the operator knows which one it is.
- **Test.** `TestActionOfTheStatusEndsTheOutageOnceTheOriginalDisksReturn` follows the action and reads every point.
- **Cost.** None.

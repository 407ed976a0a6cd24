# A Python thread could not write after the main thread had returned

- **Found by** an independent tester (a model).
- **Symptom.** `write_table` raised `RuntimeError`, and stored nothing.
- **Cause.** Each write used an executor, and those accept no work once the main thread has returned.
- **Fix.** The calling thread sends what the executor refuses.
- **Test.** `test_thread_writes_after_the_main_thread_has_returned`.

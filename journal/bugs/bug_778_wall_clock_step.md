# Bug 778: a wall clock that was set back stopped a node

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A worker sent no heartbeat for the length of the step, and every batch waited.
- **Cause.** The build targets glibc 2.28, for which libstdc++ waits for a `steady_clock` deadline on the wall clock.
- **Fix.** The linker wraps `pthread_cond_timedwait`, and the wrapper waits with `pthread_cond_clockwait` on the monotonic clock.
- **Remains.** glibc 2.28 and 2.29 lack that function, and keep the old behaviour.
- **Tests.** `wall_clock_step.worker_clock_is_set_back`.
- **Cost.** Two more reads of a clock per timed wait.

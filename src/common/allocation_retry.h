// Lets a node outlast a shortage of memory. Code that can fail handles std::bad_alloc for its large buffers,
// but a small allocation can also fail in a destructor, a timer's callback or a library's thread, where that
// aborts.
#pragma once

namespace tercet {

// From now on, an `operator new` that fails while not even 64 KiB are available waits for memory. It throws
// std::bad_alloc as before if it is only too large, or once the shortage has lasted 30 s, since the process
// may itself hold the memory. The time under a resource limit that was lowered after this call does not
// count. An allocation for a BigInt waits likewise, and then aborts.
void RetrySmallAllocations();

}  // namespace tercet

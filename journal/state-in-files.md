# State in files, with memory as a cache

## The problem

A page's index never left memory, so memory grew with history. A restart read and decoded every byte. A worker that started from the other replica's checkpoint wrote it
to scratch files and then again as a checkpoint, and so needed twice its state in disk.

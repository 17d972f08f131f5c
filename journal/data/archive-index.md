# Raw results of archive_speed, for [the index](../decisions/archive-index.md)

Four cores of a shared 32-core machine, with the archives in `/dev/shm`. The lines that begin with a time are `uptime`. Each part writes 30 and 300 million changes, and then times each three times more.

## A merge when the largest sequence is a third (9638b57b)

     13:27:20 up 53 min,  0 user,  load average: 117.24, 114.52, 73.41
    written in 51s, 237710 for a second of CPU with their making; published 30 files of 68.4 bytes a record, private 48 files of 76.9 bytes a record
    2 sequences of late changes
    one lookup, kept open: median 122.3µs, p99 860.5µs, most 33.9ms
    one lookup, fresh: median 1.3ms, p99 6.4ms, most 7.7ms
    one lookup, cold: median 1.1ms, p99 6.3ms, most 8.6ms
    batches of 16384: 215201 keys a second, and 11.0µs of CPU for each
     13:28:18 up 54 min,  0 user,  load average: 88.42, 106.69, 73.08
    written in 529s, 232541 for a second of CPU with their making; published 300 files of 69.4 bytes a record, private 489 files of 77.2 bytes a record
    8 sequences of late changes
    one lookup, kept open: median 260.2µs, p99 1.8ms, most 46.3ms
    one lookup, fresh: median 1.6ms, p99 3.3ms, most 3.5ms
    one lookup, cold: median 1.6ms, p99 2.2ms, most 2.6ms
    batches of 16384: 151821 keys a second, and 23.1µs of CPU for each
    == 30
    2 sequences of late changes
    one lookup, kept open: median 166.2µs, p99 425.1µs, most 6.1ms
    one lookup, fresh: median 1.7ms, p99 6.4ms, most 8.4ms
    one lookup, cold: median 1.4ms, p99 3.0ms, most 5.5ms
    batches of 16384: 199213 keys a second, and 13.9µs of CPU for each
    == 300
    8 sequences of late changes
    one lookup, kept open: median 380.7µs, p99 3.1ms, most 9.1ms
    one lookup, fresh: median 3.9ms, p99 12.1ms, most 16.7ms
    one lookup, cold: median 3.8ms, p99 9.4ms, most 10.0ms
    batches of 16384: 127820 keys a second, and 25.9µs of CPU for each
     13:37:35 up  1:03,  0 user,  load average: 88.41, 95.38, 82.80
    == 30
    2 sequences of late changes
    one lookup, kept open: median 168.5µs, p99 353.3µs, most 8.9ms
    one lookup, fresh: median 1.7ms, p99 4.5ms, most 8.2ms
    one lookup, cold: median 1.3ms, p99 5.5ms, most 7.0ms
    batches of 16384: 237303 keys a second, and 11.7µs of CPU for each
    == 300
    8 sequences of late changes
    one lookup, kept open: median 284.5µs, p99 1.9ms, most 8.3ms
    one lookup, fresh: median 2.9ms, p99 6.9ms, most 9.1ms
    one lookup, cold: median 2.8ms, p99 6.1ms, most 7.9ms
    batches of 16384: 155243 keys a second, and 21.7µs of CPU for each
     13:37:51 up  1:04,  0 user,  load average: 96.56, 96.74, 83.44
    == 30
    2 sequences of late changes
    one lookup, kept open: median 159.4µs, p99 410.8µs, most 2.9ms
    one lookup, fresh: median 1.8ms, p99 4.5ms, most 6.7ms
    one lookup, cold: median 1.5ms, p99 3.3ms, most 4.2ms
    batches of 16384: 208471 keys a second, and 13.2µs of CPU for each
    == 300
    8 sequences of late changes
    one lookup, kept open: median 292.1µs, p99 2.7ms, most 9.9ms
    one lookup, fresh: median 3.6ms, p99 9.9ms, most 12.3ms
    one lookup, cold: median 3.5ms, p99 7.5ms, most 12.4ms
    batches of 16384: 119103 keys a second, and 27.2µs of CPU for each
     13:38:10 up  1:04,  0 user,  load average: 106.22, 98.89, 84.43

## A merge when it is a half (a84d6a79)

     13:47:17 up  1:13,  0 user,  load average: 101.41, 117.36, 104.40
    written in 46s, 264291 for a second of CPU with their making; published 30 files of 68.4 bytes a record, private 49 files of 76.9 bytes a record
    3 sequences of late changes
    one lookup, kept open: median 170.1µs, p99 1.7ms, most 9.2ms
    one lookup, fresh: median 1.7ms, p99 8.3ms, most 22.3ms
    one lookup, cold: median 1.6ms, p99 6.1ms, most 9.1ms
    batches of 16384: 167734 keys a second, and 13.5µs of CPU for each
     13:48:10 up  1:14,  0 user,  load average: 97.62, 113.55, 103.84
    written in 626s, 226512 for a second of CPU with their making; published 300 files of 69.4 bytes a record, private 480 files of 77.2 bytes a record
    2 sequences of late changes
    one lookup, kept open: median 243.2µs, p99 5.3ms, most 78.7ms
    one lookup, fresh: median 2.1ms, p99 10.3ms, most 14.1ms
    one lookup, cold: median 1.7ms, p99 8.1ms, most 8.8ms
    batches of 16384: 152123 keys a second, and 16.2µs of CPU for each
    == 30
    3 sequences of late changes
    one lookup, kept open: median 182.7µs, p99 3.6ms, most 8.9ms
    one lookup, fresh: median 2.4ms, p99 9.7ms, most 9.9ms
    one lookup, cold: median 2.2ms, p99 8.3ms, most 11.1ms
    batches of 16384: 175874 keys a second, and 15.1µs of CPU for each
    == 300
    2 sequences of late changes
    one lookup, kept open: median 213.0µs, p99 4.5ms, most 11.0ms
    one lookup, fresh: median 2.6ms, p99 9.9ms, most 11.9ms
    one lookup, cold: median 2.2ms, p99 8.0ms, most 8.5ms
    batches of 16384: 188113 keys a second, and 14.9µs of CPU for each
     13:59:03 up  1:25,  0 user,  load average: 99.42, 106.77, 104.97
    == 30
    3 sequences of late changes
    one lookup, kept open: median 154.1µs, p99 1.2ms, most 10.2ms
    one lookup, fresh: median 2.4ms, p99 8.5ms, most 9.5ms
    one lookup, cold: median 1.9ms, p99 7.4ms, most 9.0ms
    batches of 16384: 184616 keys a second, and 14.5µs of CPU for each
    == 300
    2 sequences of late changes
    one lookup, kept open: median 270.5µs, p99 4.1ms, most 11.7ms
    one lookup, fresh: median 2.8ms, p99 8.6ms, most 10.5ms
    one lookup, cold: median 2.6ms, p99 8.8ms, most 9.8ms
    batches of 16384: 178094 keys a second, and 16.6µs of CPU for each
     13:59:21 up  1:25,  0 user,  load average: 104.82, 107.53, 105.26
    == 30
    3 sequences of late changes
    one lookup, kept open: median 152.3µs, p99 550.5µs, most 5.1ms
    one lookup, fresh: median 2.3ms, p99 10.3ms, most 11.1ms
    one lookup, cold: median 2.5ms, p99 7.5ms, most 11.1ms
    batches of 16384: 174485 keys a second, and 14.3µs of CPU for each
    == 300
    2 sequences of late changes
    one lookup, kept open: median 249.3µs, p99 6.7ms, most 17.2ms
    one lookup, fresh: median 2.9ms, p99 8.9ms, most 15.4ms
    one lookup, cold: median 2.6ms, p99 7.8ms, most 9.7ms
    batches of 16384: 133451 keys a second, and 16.3µs of CPU for each
     13:59:41 up  1:26,  0 user,  load average: 107.19, 107.85, 105.41

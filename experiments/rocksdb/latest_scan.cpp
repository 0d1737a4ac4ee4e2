// Keeps each parcel's latest scan in RocksDB, as one of our workers does in an arrangement, and prints what a scan costs.
//
//     apt-get install librocksdb-dev
//     c++ -std=c++17 -O2 latest_scan.cpp -lrocksdb -o latest_scan && ./latest_scan EMPTY_FOLDER MILLION_SCANS
//
// The load is one worker's share of eight at 400,000 scans a second. RocksDB gets the settings that suit it: batched
// reads and writes, sorted keys, Bloom filters, and no write-ahead log, since our own log makes the input durable.

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdio>
#include <random>

constexpr size_t SCANS_PER_TICK = 2500;
constexpr uint64_t LIVE_PARCELS = 250000;
constexpr uint64_t SCANS_PER_PARCEL = 8;
constexpr uint64_t REPORT_EVERY_SCANS = 2000000;
constexpr size_t CACHE_BYTES = 64 << 20;

// Fourteen characters in no order. Each step can be undone within 60 bits, so no two parcels share a barcode.
std::string barcode(uint64_t parcel) {
    for (uint64_t multiplier : {0xbf58476d1ce4e5b9, 0x94d049bb133111eb}) {
        parcel = parcel * multiplier % (uint64_t{1} << 60);
        parcel ^= parcel >> 30;
    }
    std::string text = "MR";
    for (int digit = 0; digit < 12; digit++) text += "0123456789ABCDEFGHJKMNPQRSTVWXYZ"[parcel >> 5 * digit & 31];
    return text;
}

void check(const rocksdb::Status& status) {
    if (status.ok() || status.IsNotFound()) return;
    fprintf(stderr, "%s\n", status.ToString().c_str());
    exit(1);
}

double cpu_micros(const rusage& usage) {
    return 1e6 * (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
}

int main(int count, char** arguments) {
    if (count != 3) return fprintf(stderr, "usage: latest_scan EMPTY_FOLDER MILLION_SCANS\n"), 2;
    rocksdb::BlockBasedTableOptions table;
    table.block_cache = rocksdb::NewLRUCache(CACHE_BYTES);
    table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compression = rocksdb::kLZ4Compression;
    options.memtable_prefix_bloom_size_ratio = 0.02;
    options.memtable_whole_key_filtering = true;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    rocksdb::DB* store;
    check(rocksdb::DB::Open(options, arguments[1], &store));
    rocksdb::WriteOptions unlogged;
    unlogged.disableWAL = true;

    std::mt19937_64 random(1);
    rusage before{};
    printf("million scans  µs a scan  bytes written a scan  resident MB\n");
    for (uint64_t scans = SCANS_PER_TICK; scans <= 1000000 * std::stoull(arguments[2]); scans += SCANS_PER_TICK) {
        std::vector<std::string> parcels(SCANS_PER_TICK);
        for (auto& parcel : parcels) parcel = barcode(scans / SCANS_PER_PARCEL + random() % LIVE_PARCELS);
        std::sort(parcels.begin(), parcels.end());

        // Read each parcel's old scan, which the operator must retract, and write its new one.
        std::vector<rocksdb::Slice> keys(parcels.begin(), parcels.end());
        std::vector<rocksdb::PinnableSlice> old_scans(keys.size());
        std::vector<rocksdb::Status> statuses(keys.size());
        store->MultiGet({}, store->DefaultColumnFamily(), keys.size(), keys.data(), old_scans.data(), statuses.data(), true);
        std::for_each(statuses.begin(), statuses.end(), check);
        rocksdb::WriteBatch batch;
        for (const auto& key : keys) {
            // The time, and then the device, the hub and the kind, packed into 28 bits.
            uint64_t scan[2] = {scans * 20, random() % (1 << 28)};
            check(batch.Put(key, {reinterpret_cast<const char*>(scan), 12}));
        }
        check(store->Write(unlogged, &batch));

        if (scans % REPORT_EVERY_SCANS == 0) {
            rusage now;
            getrusage(RUSAGE_SELF, &now);
            printf("%13lu %10.2f %21.1f %12ld\n", scans / 1000000, (cpu_micros(now) - cpu_micros(before)) / REPORT_EVERY_SCANS,
                   512.0 * (now.ru_oublock - before.ru_oublock) / REPORT_EVERY_SCANS, now.ru_maxrss / 1000);
            fflush(stdout);
            before = now;
        }
    }
    delete store;
}

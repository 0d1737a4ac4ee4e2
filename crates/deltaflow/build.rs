//! Has the linker send some calls within librdkafka to `src/decompression.rs`.

const WRAPPED: [&str; 8] = [
    "rd_gz_decompress",
    "rd_kafka_lz4_decompress",
    "rd_kafka_zstd_decompress",
    "rd_kafka_snappy_uncompress",
    "rd_kafka_snappy_java_uncompress",
    "rd_slice_crc32",
    "rd_slice_crc32c",
    "rd_kafka_broker_fetch_toppars",
];

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        WRAPPED.iter().for_each(|function| println!("cargo::rustc-link-arg-bins=-Wl,--wrap={function}"));
    }
}

name: CI

on:
  pull_request:
  push:
    branches: [main]
    tags: ["v*"]

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  check:
    # The tests need 24 GiB of memory. Set the repository's variable RUNNER to the label of a runner that has them.
    runs-on: ${{ vars.RUNNER || 'ubuntu-latest' }}
    timeout-minutes: 120
    # Releases are built on the oldest Debian that they support. The tests create network and mount namespaces.
    container:
      image: golang:1.26-bookworm
      options: --privileged --init --shm-size=4g --volume=/tmp
    steps:
      - uses: actions/checkout@v4
      - uses: actions/cache@v4
        with:
          path: |
            ~/.cache/deltaflow/tools
            ~/.cargo/registry
          key: tools-${{ hashFiles('scripts/*', 'Cargo.lock') }}
          restore-keys: tools-
      - run: bash .ci/run
      - name: Build the release
        if: github.ref_type == 'tag'
        run: |
          ./release --out dist
          # The tag must name the version in Cargo.toml.
          test -f "dist/deltaflow-${GITHUB_REF_NAME#v}.tgz"
      - if: github.ref_type == 'tag'
        uses: actions/upload-artifact@v4
        with:
          name: deltaflow-${{ github.ref_name }}
          path: dist

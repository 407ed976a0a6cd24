version: "2"
run:
  build-tags: [e2e, fixture]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - modernize
    - nolintlint
    - unconvert
    - unparam
    - wastedassign
  settings:
    depguard:
      # Each layer may import only the listed parts of the project.
      rules:
        platform:
          list-mode: lax
          files: ["${base-path}/internal/platform/**", "!$test"]
          deny: &project [{pkg: github.com/phasordb/phasordb/, desc: docs/internals/architecture.md has the layers}]
          allow:
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
        cluster:
          list-mode: lax
          files: ["${base-path}/internal/cluster/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/cluster
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
        storage:
          list-mode: lax
          files: ["${base-path}/internal/storage/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/storage
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
        journal:
          list-mode: lax
          files: ["${base-path}/internal/journal/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/journal
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/cluster
            - github.com/phasordb/phasordb/internal/storage
        formats:
          list-mode: lax
          files: ["${base-path}/internal/formats/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/formats
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
        client:
          list-mode: lax
          files: ["${base-path}/client/**", "${base-path}/internal/{route,producer,subscriber,query}/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/client$
            - github.com/phasordb/phasordb/internal/route
            - github.com/phasordb/phasordb/internal/producer
            - github.com/phasordb/phasordb/internal/subscriber
            - github.com/phasordb/phasordb/internal/query
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/storage
            - github.com/phasordb/phasordb/internal/formats/textformat
            - github.com/phasordb/phasordb/internal/journal/record
        control:
          list-mode: lax
          files: ["${base-path}/internal/control/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/control
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/cluster
            - github.com/phasordb/phasordb/internal/storage
            - github.com/phasordb/phasordb/internal/journal
            - github.com/phasordb/phasordb/internal/formats/textformat
        server:
          list-mode: lax
          files: ["${base-path}/internal/server/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/server
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/cluster
            - github.com/phasordb/phasordb/internal/storage
            - github.com/phasordb/phasordb/internal/journal
            - github.com/phasordb/phasordb/internal/control
            - github.com/phasordb/phasordb/internal/query
        gateway:
          list-mode: lax
          files: ["${base-path}/internal/gateway/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/gateway
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/formats
            - github.com/phasordb/phasordb/client$
            - github.com/phasordb/phasordb/internal/journal/record
            - github.com/phasordb/phasordb/internal/query
        input:
          list-mode: lax
          files: ["${base-path}/internal/{collector,importer}/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/collector
            - github.com/phasordb/phasordb/internal/importer
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/formats
            - github.com/phasordb/phasordb/client$
            - github.com/phasordb/phasordb/internal/storage/angle
        output:
          list-mode: lax
          files: ["${base-path}/internal/{publisher,rules,selection}/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/formats
            - github.com/phasordb/phasordb/client$
            - github.com/phasordb/phasordb/internal/query/quantity
            - github.com/phasordb/phasordb/internal/selection
            - github.com/phasordb/phasordb/internal/storage/angle
        process:
          list-mode: lax
          files: ["${base-path}/internal/process/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/formats/table
            - github.com/phasordb/phasordb/internal/process
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/cluster
            - github.com/phasordb/phasordb/internal/storage
            - github.com/phasordb/phasordb/internal/control
            - github.com/phasordb/phasordb/internal/server
            - github.com/phasordb/phasordb/client$
            - github.com/phasordb/phasordb/internal/gateway
            - github.com/phasordb/phasordb/internal/query/source
        dev:
          list-mode: lax
          files: ["${base-path}/internal/dev/**", "!$test"]
          deny: *project
          allow:
            - github.com/phasordb/phasordb/internal/dev
            - github.com/phasordb/phasordb/series
            - github.com/phasordb/phasordb/internal/pb
            - github.com/phasordb/phasordb/internal/platform
            - github.com/phasordb/phasordb/internal/cluster
            - github.com/phasordb/phasordb/internal/control
            - github.com/phasordb/phasordb/client$
            - github.com/phasordb/phasordb/internal/gateway
            - github.com/phasordb/phasordb/internal/process
        command:
          files: ["${base-path}/cmd/phasordb/**", "!$test"]
          deny: [{pkg: github.com/phasordb/phasordb/test/, desc: the product contains no test system}]
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt

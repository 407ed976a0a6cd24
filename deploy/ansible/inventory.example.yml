# The cluster of docs/deployment.md. Each host's name is its address, and must be in its certificate.
all:
  vars:
    # Paths on the machine that runs Ansible. The directory has certs/HOST/ and tokens.json.
    phasordb_package: /srv/phasordb/phasordb.deb
    phasordb_credentials_directory: /srv/phasordb
    # One URL, or SITE=URL for each site.
    phasordb_object_stores:
      - s3://BUCKET/PREFIX
    # Further lines of phasordb.env, or {}. Keep the keys in Ansible Vault.
    phasordb_environment:
      AWS_ACCESS_KEY_ID: "{{ vault_access_key_id }}"
      AWS_SECRET_ACCESS_KEY: "{{ vault_secret_access_key }}"
    # These are optional, as are phasordb_journal_flags and each host's phasordb_location.
    phasordb_coordinator_flags: --ranges 4096
    phasordb_node_flags: --shutdown-delay 5s
  children:
    phasordb_coordinators:
      hosts:
        db1.example:
        db2.example:
        db3.example:
    phasordb_replicas:
      hosts:
        db1.example: {phasordb_journal_group: a, phasordb_journal_member: 0}
        db2.example: {phasordb_journal_group: a, phasordb_journal_member: 1}
        db3.example: {phasordb_journal_group: a, phasordb_journal_member: 2}
    phasordb_nodes:
      hosts:
        db1.example:
        db2.example:
        db3.example:

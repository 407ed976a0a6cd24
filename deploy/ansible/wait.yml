# A failure ends the playbook, because each play that restarts servers has one host at a time.
- name: Wait until the server answers and the cluster has no problem
  ansible.builtin.shell: >
    curl --fail --silent --show-error --max-time 10 --cacert /etc/phasordb/tls/ca.crt https://{{ inventory_hostname }}:{{ port }}/healthz &&
    phasordb status --check --tls-dir /etc/phasordb/tls
    --url {{ groups.phasordb_nodes | map('regex_replace', '^(.+)$', 'https://\1:8420') | join(',') }}
    {{ ('--ignore ' ~ phasordb_ignored_problems | join(',')) if phasordb_ignored_problems | default([]) else '' }}
  register: health
  until: health is succeeded
  retries: "{{ phasordb_health_retries | default(600) }}"
  delay: 1
  changed_when: false

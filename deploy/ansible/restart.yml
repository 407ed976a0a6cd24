# Restarts the server of the variables role and port if it started before the last change of its program or its configuration.
# A server reloads its own certificate and the tokens by itself.
- name: Compare the start of the server with its files
  ansible.builtin.shell: |
    set -e
    start=$(systemctl show --value --property ExecMainStartTimestamp --timestamp us+utc phasordb-{{ role }})
    find /usr/bin/phasordb /etc/phasordb/phasordb.env /etc/phasordb/tls/ca.crt -type f -newerct "$start"
  register: newer_files
  changed_when: false

- name: Restart the server
  when: newer_files.stdout != ''
  block:
    - ansible.builtin.import_tasks: wait.yml
    - name: Restart the unit
      ansible.builtin.systemd:
        name: phasordb-{{ role }}
        state: restarted
    - ansible.builtin.import_tasks: wait.yml

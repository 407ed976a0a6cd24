# Installs a cluster, or brings a running one to the package and the configuration of the inventory.
# Servers restart one at a time, and only while the cluster has no problem. An interrupted run can be repeated.
- name: Install the package and the configuration
  hosts: phasordb_coordinators:phasordb_replicas:phasordb_nodes
  become: true
  gather_facts: false
  any_errors_fatal: true
  vars:
    role_groups: {journal: phasordb_replicas, coordinator: phasordb_coordinators, node: phasordb_nodes}
    host_roles: "{{ role_groups | dict2items | selectattr('value', 'in', group_names) | map(attribute='key') | list }}"
  tasks:
    - name: Copy the package
      ansible.builtin.copy:
        src: "{{ phasordb_package }}"
        dest: /var/cache/phasordb.deb
        mode: "0644"
    - name: Install the package, which restarts nothing
      ansible.builtin.command: dpkg --install --skip-same-version /var/cache/phasordb.deb
      register: installation
      changed_when: "'Unpacking' in installation.stdout"
      environment: {LC_ALL: C}
    - name: Copy the certificates and the tokens
      ansible.builtin.copy:
        src: "{{ phasordb_credentials_directory }}/{{ item.source }}"
        dest: /etc/phasordb/{{ item.destination }}
        group: phasordb
        mode: "0640"
        directory_mode: "0750"
      loop:
        - {source: "certs/{{ inventory_hostname }}/", destination: tls/}
        - {source: tokens.json, destination: tokens.json}
      diff: false
    - name: Write phasordb.env
      ansible.builtin.template:
        src: phasordb.env.j2
        dest: /etc/phasordb/phasordb.env
        group: phasordb
        mode: "0640"
      diff: false
    - name: Start the servers that do not run
      ansible.builtin.command: systemctl enable --now {{ host_roles | map('regex_replace', '^', 'phasordb-') | join(' ') }} phasordb-backup.timer
      register: activation
      changed_when: "'Created symlink' in activation.stderr"

- name: Restart the outdated replicas
  hosts: phasordb_replicas
  become: true
  gather_facts: false
  serial: 1
  tasks:
    - ansible.builtin.import_tasks: restart.yml
      vars: {role: journal, port: 8440}

- name: Restart the outdated coordinators
  hosts: phasordb_coordinators
  become: true
  gather_facts: false
  serial: 1
  tasks:
    - ansible.builtin.import_tasks: restart.yml
      vars: {role: coordinator, port: 8430}

- name: Restart the outdated nodes
  hosts: phasordb_nodes
  become: true
  gather_facts: false
  serial: 1
  tasks:
    - ansible.builtin.import_tasks: restart.yml
      vars: {role: node, port: 8420}

- name: Check the cluster
  hosts: phasordb_nodes[0]
  become: true
  gather_facts: false
  tasks:
    - ansible.builtin.import_tasks: wait.yml
      vars: {port: 8420}

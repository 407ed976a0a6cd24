package localcluster

import (
	"cmp"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
)

// StartAdditional starts the process name with the command line of the process template.
// It gets its own ports, name, data directory and host, in the rack of template, and flags replaces or adds values.
// A later start of the cluster does not include it.
func (c *Cluster) StartAdditional(name, template string, flags map[string]string) error {
	process, err := c.Process(template)
	if err != nil {
		return err
	}
	location := path.Join(string(process.Location.GetRack()), name)
	values := map[string]string{"--name": name, "--location": location, "--data-dir": filepath.Join(c.config.DataDirectory, name)}
	for _, flag := range []string{"--listen", "--etcd-listen", "--peer-listen"} {
		if values[flag], err = c.AssignAddress(name, flag); err != nil {
			return err
		}
	}
	values["--peers"] = name + "=" + values["--peer-listen"] // A coordinator is a config store of its own.
	maps.DeleteFunc(values, func(flag, _ string) bool { return !slices.Contains(process.Args, flag) })
	maps.Copy(values, flags)
	for flag, value := range values {
		process.setFlag(flag, value)
	}
	process.Name, process.PID, process.DataDirectory = name, 0, values["--data-dir"]
	process.Location = cluster.Location(cmp.Or(values["--location"], location))
	process.HTTPURL = strings.Replace(process.HTTPURL, process.Address(), values["--listen"], 1)
	process.LogFile = filepath.Join(c.config.DataDirectory, LogDirectoryName, name+".log")

	added := &supervisor{description: process, onChange: c.republish}
	c.supervisorsMutex.Lock()
	c.supervisors = append(c.supervisors, added)
	c.supervisorsMutex.Unlock()
	return added.start()
}

// AssignAddress returns the value that StartAdditional gives the listener flag of the process name.
func (c *Cluster) AssignAddress(name, flag string) (string, error) {
	err := c.layout.assignPort(name + flag)
	return c.layout.address(name + flag), err
}

// GetFlag returns the value of flag, or the empty string if the process lacks it.
func (p Process) GetFlag(flag string) string {
	if index := slices.Index(p.Args, flag); index >= 0 {
		return p.Args[index+1]
	}
	return ""
}

// SetFlag replaces or adds a flag for the next start of the process name.
func (p *ProcessSet) SetFlag(name, flag, value string) error {
	return p.apply(name, func(s *supervisor) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.description.setFlag(flag, value)
		return nil
	})
}

func (p *Process) setFlag(flag, value string) {
	p.Args = slices.Clone(p.Args)
	if index := slices.Index(p.Args, flag); index >= 0 {
		p.Args[index+1] = value
	} else {
		p.Args = append(p.Args, flag, value)
	}
}

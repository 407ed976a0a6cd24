package localcluster

import (
	"os"
	"slices"
	"strings"
)

// clusterVariables are the defaults of the flags that connect a server to a cluster.
var clusterVariables = []string{"PHASORDB_ETCD", "PHASORDB_OBJECT_STORE", "PHASORDB_LOCATION", "PHASORDB_TLS_DIR", "PHASORDB_TOKENS_FILE"}

// listInheritedEnvironment omits clusterVariables, which in an operator's shell describe another cluster.
func listInheritedEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(assignment string) bool {
		name, _, _ := strings.Cut(assignment, "=")
		return slices.Contains(clusterVariables, name)
	})
}

//go:build !unix

package directory

import "os"

// inheritOwner has nothing to do where a file inherits the permissions of its directory.
func (*Store) inheritOwner(string, *os.File) {}

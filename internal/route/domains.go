package route

import "strings"

// CountSharedDomains compares site, rack and host. A candidate on an unknown host may share all three.
func CountSharedDomains(candidate, other Node) (count int) {
	if candidate.Host == "" {
		return 3
	}
	domains, otherDomains := strings.Split(candidate.Host, "/"), strings.Split(other.Host, "/")
	for count < min(len(domains), len(otherDomains)) && domains[count] == otherDomains[count] {
		count++
	}
	return count
}

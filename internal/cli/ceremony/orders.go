package ceremony

import (
	"slices"
	"strings"

	"meridian.example/meridian/ledger"
)

// listNewOrders describes each list of next whose order is not that of base followed by the additions.
// The order of replicas selects a group's aggregator, and no listing shows it.
func listNewOrders(base, next *ledger.Configuration) (orders []string) {
	compareOrder := func(subject string, before, after []string) {
		kept := slices.DeleteFunc(before, func(name string) bool { return !slices.Contains(after, name) })
		if !slices.Equal(kept, after[:len(kept)]) {
			orders = append(orders, subject+": "+strings.Join(after, ", "))
		}
	}
	var oldNames, newNames []string
	for index := range base.Groups {
		oldNames, newNames = append(oldNames, base.Groups[index].Name), append(newNames, next.Groups[index].Name)
	}
	compareOrder("groups", slices.Clone(oldNames), newNames)
	for _, after := range next.Groups {
		if index := slices.Index(oldNames, after.Name); index >= 0 {
			compareOrder("replicas of group "+after.Name, listServerNames(base.Groups[index].Replicas), listServerNames(after.Replicas))
			compareOrder("workers of group "+after.Name, listServerNames(base.Groups[index].Workers), listServerNames(after.Workers))
		}
	}
	return orders
}

func listServerNames(servers []ledger.Server) (names []string) {
	for _, server := range servers {
		names = append(names, server.Name)
	}
	return names
}

package namespace

// SelectStoredName returns name, or its variant if only that exists or a distinct name has the folded form.
// getStoredName returns the spelling that a directory has for the folded form of its argument, or "".
func SelectStoredName(name string, getStoredName func(string) (string, error)) (string, error) {
	stored, err := getStoredName(name)
	if err != nil || stored != "" && !AreDistinctNames(name, stored) {
		return name, err
	}
	variant := FormatVariantName(name)
	storedVariant, err := getStoredName(variant)
	if stored != "" || storedVariant != "" {
		return variant, err
	}
	return name, err
}

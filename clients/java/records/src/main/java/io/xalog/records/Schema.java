package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An application's tables. Under Spring Boot, one bean of this type enables {@link Records}. */
public final class Schema {
    final List<Table<?>> tables;

    public Schema(Table<?>... tables) {
        this.tables = List.of(tables);
        Set<String> names = new HashSet<>();
        this.tables.forEach(table -> checkArgument(names.add(table.getName()), "two tables are named %s", table));
    }
}
